package etcdapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"regexp"
	"strings"
)

// A loudWriter answers a watch that may be python3-etcd3gw's, which ignores the status and all in the body but events.
// Its caller is told only of an exception in Python's requests. So if the first response is a refusal for a reason that etcd
// lacks, or a failure of the node, it goes out as a redirect that cannot be followed, whose address spells the reason.
// The body is the usual one. Other refusals are left as etcd's, since programs that work there act on them.
type loudWriter struct {
	http.ResponseWriter
	status         int // that is held back, if any
	begun, refused bool
}

var (
	errRedirected = errors.New("the watch was refused")
	notInAWord    = regexp.MustCompile(`[^A-Za-z0-9]+`)
)

func (w *loudWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *loudWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// Write fails after a refusal, which ends the stream: requests reads a redirect's body to its end.
func (w *loudWriter) Write(p []byte) (int, error) {
	w.begin(p)
	n, err := w.ResponseWriter.Write(p)
	if w.refused {
		err = cmp.Or(err, errRedirected)
	}
	return n, err
}

func (w *loudWriter) FlushError() error {
	w.begin(nil)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// begin sends the status, once. The gateway writes each response whole.
func (w *loudWriter) begin(first []byte) {
	if w.begun {
		return
	}
	w.begun = true
	var response struct {
		Message string
		Error   struct{ Message string }
		Result  struct {
			Reason string `json:"cancel_reason"`
		}
	}
	_ = json.Unmarshal(first, &response) // anything else has no reason
	reason := cmp.Or(response.Message, response.Error.Message, response.Result.Reason)
	if w.refused = strings.Contains(reason, "cairn: ") || w.status >= http.StatusInternalServerError; w.refused {
		w.Header().Set("Location", "watch-refused:"+notInAWord.ReplaceAllString(reason, "-"))
		w.status = http.StatusTemporaryRedirect
	}
	if w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
	}
}
