package main

import (
	"context"
	"log"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// keys are what the store held under some prefix at one revision.
type keys map[string]*mvccpb.KeyValue

// under returns the keys with a prefix, by the rest of their names.
func (k keys) under(prefix string) keys {
	found := keys{}
	for key, kv := range k {
		if rest, ok := strings.CutPrefix(key, prefix); ok {
			found[rest] = kv
		}
	}
	return found
}

// mirror calls act with the keys under a prefix, and again whenever they change,
// until the context ends. After any error it starts over.
func mirror(ctx context.Context, client *clientv3.Client, prefix string, act func(keys) error) error {
	for {
		err := listAndWatch(ctx, client, prefix, act)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
			log.Printf("listing %s again after: %v", prefix, err)
		}
	}
}

func listAndWatch(ctx context.Context, client *clientv3.Client, prefix string, act func(keys) error) error {
	// A node that is cut off then ends the watch instead of leaving it silent.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	list, err := client.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	current := keys{}
	for _, kv := range list.Kvs {
		current[string(kv.Key)] = kv
	}
	if err := act(current); err != nil {
		return err
	}
	// Starting right after the list's revision misses nothing and repeats nothing.
	// If a node dies, the client resumes the watch on another by itself.
	for changes := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(list.Header.Revision+1)) {
		if err := changes.Err(); err != nil {
			return err
		}
		for _, event := range changes.Events {
			if event.Type == clientv3.EventTypeDelete {
				delete(current, string(event.Kv.Key))
			} else {
				current[string(event.Kv.Key)] = event.Kv
			}
		}
		if err := act(current); err != nil {
			return err
		}
	}
	return ctx.Err()
}
