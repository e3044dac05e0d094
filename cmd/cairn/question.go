package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/server/operator"
)

// A question has the flags of a command that asks a running cluster about itself.
type question struct {
	clientFlags
	asJSON  bool
	timeout time.Duration
}

func newQuestion(cmd *cobra.Command) *question {
	q := new(question)
	q.add(cmd.Flags(), "who asks")
	// This gains output that a program can read. It is off because people read a table more easily. Give it in scripts.
	// See journal/811-switches-that-had-no-page.md.
	cmd.Flags().BoolVar(&q.asJSON, "json", false, "print JSON instead of a table")
	cmd.Flags().DurationVar(&q.timeout, "timeout", 10*time.Second, "how long to wait for an answer from --endpoints")
	return q
}

func ask[Request, Response any](cmd *cobra.Command, q *question, m operator.Method[Request, Response], r Request) (answer Response, _ error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), q.timeout)
	defer cancel()
	config, err := q.config(ctx)
	if err != nil {
		return answer, err
	}
	c, err := clientv3.New(*config)
	if err == nil {
		defer c.Close()
		answer, err = m.Call(ctx, c.ActiveConnection(), r)
	}
	if err != nil {
		why := status.Convert(err).Message()
		if hungUp := strings.Contains(why, "server preface"); hungUp && config.TLS == nil {
			why += ". If the node uses TLS, give --cacert"
		}
		return answer, fmt.Errorf("asking --endpoints %s: %s", strings.Join(q.endpoints, ","), why)
	}
	return answer, nil
}

func (q *question) print(cmd *cobra.Command, answer interface{ WriteTable(io.Writer) error }) error {
	if !q.asJSON {
		return answer.WriteTable(cmd.OutOrStdout())
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(answer)
}
