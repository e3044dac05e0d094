//go:build tools

package ops

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A browser is one tab of a headless Chromium, driven over the DevTools pipe:
// JSON messages, each ended by a zero byte.
type browser struct {
	t       *testing.T
	out, in *os.File
	replies *bufio.Reader
	session string
	calls   int
}

type object = map[string]any

func openBrowser(t *testing.T, url string) *browser {
	theirIn, out, err := os.Pipe()
	must(t, err)
	in, theirOut, err := os.Pipe()
	must(t, err)
	// Its helper processes go on writing to the profile for a moment, which would fail t.TempDir.
	profile, err := os.MkdirTemp("", "cairn-browser-")
	must(t, err)
	chromium := exec.Command("chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
		"--hide-scrollbars", "--remote-debugging-pipe", "--user-data-dir="+profile)
	chromium.ExtraFiles, chromium.SysProcAttr = []*os.File{theirIn, theirOut}, &syscall.SysProcAttr{Setpgid: true}
	must(t, chromium.Start())
	theirIn.Close()
	theirOut.Close()
	t.Cleanup(func() {
		syscall.Kill(-chromium.Process.Pid, syscall.SIGKILL)
		chromium.Wait()
		in.Close()
		out.Close()
		os.RemoveAll(profile)
	})

	b := &browser{t: t, out: out, in: in, replies: bufio.NewReader(in)}
	var tab struct{ TargetID, SessionID string }
	b.call("Target.createTarget", object{"url": "about:blank"}, &tab)
	b.call("Target.attachToTarget", object{"targetId": tab.TargetID, "flatten": true}, &tab)
	b.session = tab.SessionID
	b.call("Emulation.setDeviceMetricsOverride", object{"width": 1280, "height": 800, "deviceScaleFactor": 1.5, "mobile": false}, nil)
	b.call("Runtime.enable", nil, nil)
	b.call("Page.navigate", object{"url": url}, nil)
	return b
}

// call fails the test if the command fails, or the page has thrown an exception.
func (b *browser) call(method string, params object, result any) {
	b.t.Helper()
	b.calls++
	command, err := json.Marshal(struct {
		ID      int    `json:"id"`
		Method  string `json:"method"`
		Params  object `json:"params,omitempty"`
		Session string `json:"sessionId,omitempty"`
	}{b.calls, method, params, b.session})
	must(b.t, err)
	_, err = b.out.Write(append(command, 0))
	must(b.t, err)
	must(b.t, b.in.SetReadDeadline(time.Now().Add(clustertest.Patience)))
	for {
		message, err := b.replies.ReadBytes(0)
		must(b.t, err)
		var reply struct {
			ID            int
			Method        string
			Result, Error json.RawMessage
		}
		must(b.t, json.Unmarshal(bytes.TrimSuffix(message, []byte{0}), &reply))
		if reply.Error != nil || reply.Method == "Runtime.exceptionThrown" {
			b.t.Fatalf("%s: %s", method, message)
		}
		if reply.ID == b.calls {
			if result != nil {
				must(b.t, json.Unmarshal(reply.Result, result))
			}
			return
		}
	}
}

// await waits until the text of what a selector matches holds want.
func (b *browser) await(selector, want string) {
	b.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].map(e => e.innerText ?? e.textContent).join("\n").replace(/\s+/g, " ")`, selector)
	must(b.t, cluster.Await(clustertest.Context(b.t), fmt.Sprintf("%q in %s", want, selector), func(context.Context) error {
		var shown struct{ Result struct{ Value string } }
		b.call("Runtime.evaluate", object{"expression": script}, &shown)
		return contains(shown.Result.Value, want)
	}))
}

func (b *browser) click(selector string) {
	b.call("Page.bringToFront", nil, nil)
	b.call("Runtime.evaluate", object{"expression": fmt.Sprintf(`document.querySelector(%q).click()`, selector)}, nil)
}

func (b *browser) photograph(path, scheme string) {
	b.call("Emulation.setEmulatedMedia", object{"features": []object{{"name": "prefers-color-scheme", "value": scheme}}}, nil)
	var picture struct{ Data []byte }
	b.call("Page.captureScreenshot", nil, &picture)
	must(b.t, os.WriteFile(path, picture.Data, 0o644))
}
