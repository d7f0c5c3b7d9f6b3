package codec

import "testing"

type invoice struct {
	Amount   int
	Address1 string
	Notes    string `json:",omitempty"`
	Lines    []struct{ Weight int }
}

var invoices = map[string]bool{
	`{"amuont":5}`: true, `{"amout":5}`: true, `{"amouunt":5}`: true, `{"lines":[{"wieght":1}]}`: true,
	`{"amount":5}`: false, `{}`: false, `{"tip":5}`: false, `{"amount":5,"amounts":[5]}`: false, `{"amuont":null}`: false,
	`{"address2":"x"}`: false, `{"note":"x"}`: false,
}

func TestOnlyASlipInTheNameOfAMissingFieldIsRefused(t *testing.T) {
	for data, refused := range invoices {
		if err := CheckSpelling[invoice]([]byte(data)); (err != nil) != refused {
			t.Errorf("%s gave %v", data, err)
		}
	}
}

func FuzzCheckSpelling(f *testing.F) {
	for data := range invoices {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = CheckSpelling[invoice](data)
		value, _ := Decode[invoice](data)
		if written, _ := Encode(value); CheckSpelling[invoice](written) != nil {
			t.Errorf("%s was refused, though its own type has written it", written)
		}
	})
}
