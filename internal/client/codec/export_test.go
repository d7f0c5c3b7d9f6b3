package codec

import "reflect"

// DroppedPart is UnreadInput for a type that is taken to read data as decoded, so that a test can choose what comes back.
func DroppedPart[T any](data []byte, decoded T, dropping FieldSet) string {
	again, _ := spell(&decoded)
	c := comparison{dropping: dropping}
	c.compare(reflect.TypeFor[T](), inputRoot, treeOf(data), treeOf(again))
	return pathOfLoss(c.firstUnread())
}

// keepUnknown is WrittenOver with only the path of a loss.
func keepUnknown[T any](stored, written []byte, dropping FieldSet) (kept []byte, lost string) {
	kept, loss := WrittenOver[T](stored, written, dropping)
	return kept, pathOfLoss(loss)
}

func pathOfLoss(loss *Loss) string {
	if loss == nil {
		return ""
	}
	return loss.Path
}
