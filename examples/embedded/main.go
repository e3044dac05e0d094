// Embedded is a program that carries its own Cairn node. It is a module of its own, so it
// uses only what any other program can. In this directory:
//
//	go run .
//	go run . -bucket s3://my-bucket/example
//
// It counts its own runs. By default the bucket is in memory, so the count is always 1.
// With a real bucket the count grows, though each run starts with an empty data directory.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/embed"
)

func main() {
	url := flag.String("bucket", "", "s3://BUCKET/PREFIX (default: a bucket in memory)")
	flag.Parse()
	if err := run(context.Background(), *url); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, url string) (err error) {
	home, err := openBucket(ctx, url)
	if err != nil {
		return err
	}
	// By default a single node confirms each write through the bucket, so its disk can be thrown away.
	// With Replicas set to 1, or in a larger cluster, a node must keep its data directory.
	dir, err := os.MkdirTemp("", "embedded")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	node, err := embed.Start(ctx, embed.Config{
		Bucket:  home,
		DataDir: dir,
		Logger:  slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()

	// The node lives as long as the context that Start was given, so the deadline goes on another.
	work, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := node.WaitReady(work); err != nil {
		return err
	}
	client, err := node.Client()
	if err != nil {
		return err
	}
	defer client.Close()

	// A key's version is the number of times that it has been put.
	response, err := client.Txn(work).Then(clientv3.OpPut("runs", ""), clientv3.OpGet("runs")).Commit()
	if err != nil {
		return err
	}
	fmt.Println("run number", response.Responses[1].GetResponseRange().Kvs[0].Version)
	return nil
}

func openBucket(ctx context.Context, url string) (bucket.Bucket, error) {
	if url == "" {
		return memory.New(time.Now), nil
	}
	return s3.Open(ctx, url)
}
