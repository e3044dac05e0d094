package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// controlPath is where the emulator is steered. No bucket can have this name.
const controlPath = "/_control/"

// Control steers and inspects a running emulator over HTTP. No fault ever
// affects it.
type Control struct {
	Endpoint string // such as "http://127.0.0.1:9000"
}

// Settings returns the settings of all clients that have none of their own.
func (c Control) Settings(ctx context.Context) (s Settings, err error) {
	err = c.call(ctx, http.MethodGet, "settings", nil, &s)
	return s, err
}

// Set replaces the settings of all clients that have none of their own, for
// requests that arrive from now on.
func (c Control) Set(ctx context.Context, s Settings) error {
	return c.call(ctx, http.MethodPatch, "settings?replace", s, nil)
}

// SetClient gives the client with this access key id settings of its own.
func (c Control) SetClient(ctx context.Context, client string, s Settings) error {
	return c.call(ctx, http.MethodPatch, "settings/"+url.PathEscape(client)+"?replace", s, nil)
}

// ResetClient undoes SetClient.
func (c Control) ResetClient(ctx context.Context, client string) error {
	return c.call(ctx, http.MethodDelete, "settings/"+url.PathEscape(client), nil, nil)
}

// Counters returns the usage so far.
func (c Control) Counters(ctx context.Context) (counters Counters, err error) {
	err = c.call(ctx, http.MethodGet, "counters", nil, &counters)
	return counters, err
}

// Log returns those of the last 100,000 requests that started at since or
// later, oldest first.
func (c Control) Log(ctx context.Context, since time.Time) (log []Request, err error) {
	err = c.call(ctx, http.MethodGet, "log?since="+since.UTC().Format(time.RFC3339Nano), nil, &log)
	return log, err
}

func (c Control) call(ctx context.Context, method, path string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.Endpoint+controlPath+path, &body)
	if err != nil {
		return err
	}
	request.Close = true // a kept connection would not survive the emulator's restart
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return fmt.Errorf("emulator: %s %s: %s: %s", method, path, response.Status, bytes.TrimSpace(reason))
	}
	if out == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(out)
}
