package abuse

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A bystander is a process of its own. In the attacker's, each of its steps would wait behind
// hundreds of goroutines that never rest, for seconds on a busy machine, however well the node did.
type bystander struct {
	Address, CAFile string
	Auth            bool
	Delay           time.Duration
}

// bystanderVariable, if set, makes the test binary that bystander.
const bystanderVariable = "CAIRN_ABUSE_BYSTANDER"

// A report is what a bystander saw.
type report struct {
	Times   []time.Duration
	Failure string
}

func TestMain(m *testing.M) {
	if text, isModest := os.LookupEnv(modestVariable); isModest {
		var r route
		must(0, json.Unmarshal([]byte(text), &r))
		r.beModest()
		return
	}
	text, isBystander := os.LookupEnv(bystanderVariable)
	if !isBystander {
		os.Exit(m.Run())
	}
	var b bystander
	must(0, json.Unmarshal([]byte(text), &b))
	// The attack begins with a byte of input, and ends with the input.
	must(os.Stdin.Read(make([]byte, 1)))
	attack, end := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error is an end too
		end()
	}()
	times, err := b.standBy(attack)
	r := report{Times: times}
	if err != nil {
		r.Failure = err.Error()
	}
	must(0, json.NewEncoder(os.Stdout).Encode(r))
}

// startBystander returns what has it stand by for the length of an attack.
func (g target) startBystander() func(attack context.Context) ([]time.Duration, error) {
	b := bystander{Address: g.leader.ClientAddress, CAFile: g.caFile, Auth: g.auth, Delay: *length / 6}
	process := exec.CommandContext(g.t.Context(), must(os.Executable()))
	process.Env, process.Stderr = append(os.Environ(), bystanderVariable+"="+string(must(json.Marshal(b)))), os.Stderr
	input, output := must(process.StdinPipe()), must(process.StdoutPipe())
	must(0, process.Start())
	return func(attack context.Context) ([]time.Duration, error) {
		must(input.Write([]byte{0}))
		defer context.AfterFunc(attack, func() { input.Close() })()
		var r report
		err := errors.Join(json.NewDecoder(output).Decode(&r), process.Wait())
		if r.Failure != "" {
			err = errors.New(r.Failure)
		}
		return r.Times, err
	}
}

// standBy connects and signs in once the attack is under way, from 127.0.0.1 as most
// attackers do. It returns the time from each of its writes to the event.
func (b bystander) standBy(attack context.Context) (times []time.Duration, _ error) {
	_ = wait.Sleep(attack, b.Delay)
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	late := time.AfterFunc(writeTimeout, func() { cancel(fmt.Errorf("no answer in %v", writeTimeout)) })
	defer late.Stop()
	config := clientv3.Config{Endpoints: []string{b.Address}, Logger: zap.NewNop(), Context: ctx}
	if b.CAFile != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
		config.TLS.RootCAs.AppendCertsFromPEM(must(os.ReadFile(b.CAFile)))
	}
	if b.Auth {
		config.Username, config.Password = "bystander", "bystander"
	}
	client, err := clientv3.New(config)
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	defer client.Close()
	events := client.Watch(ctx, "bystander/key", clientv3.WithCreatedNotify())
	if created := <-events; !created.Created || created.Err() != nil {
		return nil, errors.Join(errors.New("no watch"), created.Err(), context.Cause(ctx))
	}
	for len(times) == 0 || wait.Sleep(attack, writeInterval) == nil {
		began := time.Now()
		late.Reset(writeTimeout)
		if _, err := client.Put(ctx, "bystander/key", "value"); err != nil {
			return times, errors.Join(err, context.Cause(ctx))
		}
		if response := <-events; len(response.Events) != 1 {
			return times, errors.Join(errors.New("no event"), response.Err(), context.Cause(ctx))
		}
		times = append(times, time.Since(began))
	}
	return times, nil
}
