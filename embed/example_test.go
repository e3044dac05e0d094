package embed_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/embed"
)

// A node that is given only a directory is a durable store, and can stand in for etcd in a test.
func Example() {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "cairn") // in a test, t.TempDir()
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)

	node, err := embed.Start(ctx, embed.Config{DataDir: dir})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()
	if err := node.WaitReady(ctx); err != nil {
		log.Fatal(err)
	}

	c, err := node.Client()
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Put(ctx, "greeting", "hello"); err != nil {
		log.Fatal(err)
	}
	response, err := c.Get(ctx, "greeting")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", response.Kvs[0].Value)
	// Output: hello
}

// Nodes that share a bucket form a cluster, which goes on when its leader is killed.
func ExampleNode_Kill() {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "cairn")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)

	shared := "file://" + filepath.Join(dir, "bucket") // or s3://BUCKET/PREFIX
	if err := embed.Init(ctx, shared); err != nil {
		log.Fatal(err)
	}
	var nodes []*embed.Node
	var endpoints []string
	for _, name := range []string{"a", "b", "c"} {
		node, err := embed.Start(ctx, embed.Config{Name: name, Bucket: shared, DataDir: filepath.Join(dir, name)})
		if err != nil {
			log.Fatal(err)
		}
		defer node.Close()
		if err := node.WaitReady(ctx); err != nil {
			log.Fatal(err)
		}
		nodes = append(nodes, node)
		endpoints = append(endpoints, node.ClientAddr().String())
	}

	c, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Put(ctx, "greeting", "still here"); err != nil {
		log.Fatal(err)
	}
	for _, node := range nodes {
		if node.IsLeader() {
			node.Kill()
			break
		}
	}
	response, err := c.Get(ctx, "greeting")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", response.Kvs[0].Value)
	// Output: still here
}
