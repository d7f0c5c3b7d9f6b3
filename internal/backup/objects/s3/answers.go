package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
)

// maxPageBytes is far more than a thousand of the longest names take.
const maxPageBytes = 16 << 20

// errNotS3 is about an answer that a gateway has made up, or that has an error in place of its result. It may pass.
var errNotS3 = errors.New("the answer is none of an S3 server's")

// wary passes on only such answers as are what they claim to be. The library takes any page for an empty list, and any 404 for a missing object.
type wary struct {
	next http.RoundTripper
	// keepsVersions is set once a delete has only hidden an object.
	keepsVersions atomic.Bool
}

func (w *wary) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := w.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	query, isOK := request.URL.Query(), answer.StatusCode/100 == 2
	switch {
	case answer.StatusCode == http.StatusNotFound:
		err = requireDocument(answer, "Error")
	case !isOK, query.Has("location"):
	case query.Has("list-type"):
		err = requireDocument(answer, "ListBucketResult")
	case request.Header.Get("X-Amz-Copy-Source") != "":
		err = requireDocument(answer, "CopyObjectResult")
	case request.Method != http.MethodDelete && answer.Header.Get("ETag") == "":
		err = fmt.Errorf("%w: %s, without an ETag", errNotS3, answer.Status)
	case request.Method == http.MethodDelete && answer.ContentLength != 0:
		err = fmt.Errorf("%w: %s, with a text", errNotS3, answer.Status)
	case request.Method == http.MethodDelete && answer.Header.Get("X-Amz-Delete-Marker") == "true":
		w.keepsVersions.Store(true)
	}
	if err != nil {
		_ = answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// requireDocument leaves the body to be read again.
func requireDocument(answer *http.Response, root string) error {
	text, err := io.ReadAll(io.LimitReader(answer.Body, maxPageBytes))
	if err := errors.Join(err, answer.Body.Close()); err != nil {
		return err
	}
	answer.Body = io.NopCloser(bytes.NewReader(text))
	var document struct {
		XMLName          xml.Name
		Code, Name, ETag string
	}
	if xml.Unmarshal(text, &document) != nil || document.XMLName.Local != root || document.Code+document.Name+document.ETag == "" {
		return fmt.Errorf("%w: %s, with %.80q", errNotS3, answer.Status, text)
	}
	return nil
}
