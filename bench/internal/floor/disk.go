// Package floor measures what this machine's disk, sockets and bucket allow at
// best, so that a figure can be judged against its limit in the same run.
package floor

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

const (
	replicas = 3
	logBytes = 64 << 20
)

// A logFile is written beforehand, so that syncing it changes no metadata.
type logFile struct {
	file   *os.File
	offset int64
}

func newLogs(dir string) (logs []*logFile, closeAll func(), err error) {
	closeAll = func() {
		for _, l := range logs {
			l.file.Close()
		}
	}
	for range replicas {
		file, err := os.CreateTemp(dir, "bench-floor-")
		if err != nil {
			return logs, closeAll, err
		}
		l := &logFile{file: file}
		logs = append(logs, l)
		if err := os.Remove(file.Name()); err != nil {
			return logs, closeAll, err
		}
		// Page by page: after one big write the kernel would cache, and later sync, in bigger units.
		for page := make([]byte, 4096); l.offset < logBytes; l.offset += int64(len(page)) {
			if _, err := file.Write(page); err != nil {
				return logs, closeAll, err
			}
		}
		if err := file.Sync(); err != nil {
			return logs, closeAll, err
		}
	}
	return logs, closeAll, nil
}

func (l *logFile) append(record []byte) error {
	if l.offset+int64(len(record)) > logBytes {
		l.offset = 0
	}
	if _, err := l.file.WriteAt(record, l.offset); err != nil {
		return err
	}
	l.offset += int64(len(record))
	return unix.Fdatasync(int(l.file.Fd()))
}

// SyncedThroughput returns the bytes a second that three logs in dir can sync
// together, a megabyte at a time.
func SyncedThroughput(dir string, d time.Duration) (float64, error) {
	logs, closeAll, err := newLogs(dir)
	defer closeAll()
	if err != nil {
		return 0, err
	}
	var written atomic.Int64
	var writers errgroup.Group
	began := time.Now()
	for _, l := range logs {
		writers.Go(func() (err error) {
			for batch := make([]byte, 1<<20); err == nil && time.Since(began) < d; written.Add(int64(len(batch))) {
				err = l.append(batch)
			}
			return err
		})
	}
	err = writers.Wait()
	return float64(written.Load()) / time.Since(began).Seconds(), err
}

// ReplicatedAppend times writes of the average size, one at a time, until two of
// three logs have synced them: the leader's own, and two across loopback sockets.
func ReplicatedAppend(ctx context.Context, dir string, d time.Duration) (load.Latency, error) {
	logs, closeAll, err := newLogs(dir)
	defer closeAll()
	if err != nil {
		return load.Latency{}, err
	}
	record := make([]byte, workload.WriteBytesMean)
	appends := []func() error{func() error { return logs[0].append(record) }}
	for _, l := range logs[1:] {
		follower, err := startFollower(l)
		if err != nil {
			return load.Latency{}, err
		}
		defer follower.Close()
		appends = append(appends, func() error {
			if _, err := follower.Write(record); err != nil {
				return err
			}
			_, err := follower.Read(make([]byte, 1))
			return err
		})
	}
	var took []time.Duration
	done := make(chan error, replicas)
	for end := time.Now().Add(d); err == nil && time.Now().Before(end); {
		began := time.Now()
		for _, append := range appends {
			go func() { done <- append() }()
		}
		err = errors.Join(<-done, <-done)
		took = append(took, time.Since(began))
		err = errors.Join(err, <-done, ctx.Err())
	}
	return load.Summarize(took), err
}

// startFollower returns a connection on which each record is answered once it is synced.
func startFollower(l *logFile) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	far, err := listener.Accept()
	if err != nil {
		return nil, errors.Join(err, near.Close())
	}
	go func() {
		defer far.Close()
		for record := make([]byte, workload.WriteBytesMean); ; {
			if _, err := io.ReadFull(far, record); err != nil || l.append(record) != nil {
				return
			}
			if _, err := far.Write(record[:1]); err != nil {
				return
			}
		}
	}()
	return near, nil
}
