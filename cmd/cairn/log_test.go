package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Steps log, so a node would freeze with whoever reads its log.
func TestALogThatIsNotReadHoldsNobodyUpAndThenSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := newLogWriter(pipe)
		logger, err := (&logOptions{format: "text"}).loggerTo(w)
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		for i := range 1 + logLinesMax + 5 {
			logger.Info(fmt.Sprint("line", i))
		}
		if took := time.Since(began); took > logTimeout {
			t.Errorf("logging took %v", took)
		}
		lines := bufio.NewScanner(reader)
		expect := func(want string) {
			if !lines.Scan() || !strings.HasSuffix(lines.Text(), want) {
				t.Fatalf("read %q, want %q", lines.Text(), want)
			}
		}
		for i := range 1 + logLinesMax {
			expect(fmt.Sprint("line", i))
		}
		expect("lines=5")

		logger.Info("the last")
		w.flush() // gives up
		expect(`"the last"`)
	})
}
