package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/embed"
)

// A Client is used as etcd's is. Here a compare-and-set claims a task, and a watcher hears of it.
func Example() {
	endpoints, stop := startCairn() // in production, the addresses of at least two nodes
	defer stop()
	c, err := client.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	created, err := c.Put(ctx, "/tasks/42", "pending")
	if err != nil {
		log.Fatal(err)
	}
	changes := c.Watch(ctx, "/tasks/", clientv3.WithPrefix(), clientv3.WithRev(created.Header.Revision+1))
	claim, err := c.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision("/tasks/42"), "=", created.Header.Revision)).
		Then(clientv3.OpPut("/tasks/42", "running")).
		Commit()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("claimed:", claim.Succeeded)
	for _, event := range (<-changes).Events {
		fmt.Printf("%s is %s\n", event.Kv.Key, event.Kv.Value)
	}
	// Output:
	// claimed: true
	// /tasks/42 is running
}

// A library that makes its own etcd client gets the same failover from the options alone.
func ExampleDialOptions() {
	endpoints, stop := startCairn()
	defer stop()
	c, err := clientv3.New(clientv3.Config{Endpoints: endpoints, DialOptions: client.DialOptions()})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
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

// A write has three outcomes, and the unknown one can be resolved into one of the other two.
func ExampleUnknownError() {
	endpoints, stop := startCairn()
	defer stop()
	c, err := client.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err = c.Put(ctx, "/tasks/42", "running")
	applied := err == nil
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		// The write's own context has probably ended, so Resolve gets another.
		revision, err := c.Resolve(context.Background(), unknown.ID)
		if err != nil {
			log.Fatal(err)
		}
		applied = revision != 0
	}
	fmt.Println("applied:", applied)
	// Output: applied: true
}

// A caller that stores a write's id first can learn the outcome even after its own crash.
func ExampleClient_Resolve() {
	endpoints, stop := startCairn()
	defer stop()
	c, err := client.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	sent, err := c.NewID(ctx)
	if err != nil {
		log.Fatal(err)
	}
	unsent, err := c.NewID(ctx)
	if err != nil {
		log.Fatal(err)
	}
	if _, err := c.Put(client.WithID(ctx, sent), "/tasks/42", "running"); err != nil {
		log.Fatal(err)
	}

	for _, id := range []client.ID{sent, unsent} {
		revision, err := c.Resolve(ctx, id)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("applied:", revision != 0)
	}
	// Output:
	// applied: true
	// applied: false
}

// A write that is made twice with one id is applied once, and returns its first response again.
func ExampleWithID() {
	endpoints, stop := startCairn()
	defer stop()
	c, err := client.New(clientv3.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	id, err := c.NewID(ctx)
	if err != nil {
		log.Fatal(err)
	}
	for range 2 {
		response, err := c.Put(client.WithID(ctx, id), "/tasks/42", "running")
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("revision", response.Header.Revision)
	}
	// Output:
	// revision 2
	// revision 2
}

// startCairn starts a node in this process, on a bucket in memory, for the examples to talk to.
func startCairn() (endpoints []string, stop func()) {
	dir, err := os.MkdirTemp("", "cairn")
	if err != nil {
		log.Fatal(err)
	}
	node, err := embed.Start(context.Background(), embed.Config{Bucket: memory.New(time.Now), DataDir: dir})
	if err != nil {
		log.Fatal(err)
	}
	if err := node.WaitReady(context.Background()); err != nil {
		log.Fatal(err)
	}
	return []string{node.ClientAddr().String()}, func() {
		node.Close()
		os.RemoveAll(dir)
	}
}
