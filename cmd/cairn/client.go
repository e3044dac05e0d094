package main

import (
	"cmp"
	"context"
	"os"
	"strings"

	"github.com/spf13/pflag"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// clientFlags say how a command reaches a running cluster, with etcdctl's names.
type clientFlags struct {
	endpoints []string
	secure    clientv3.SecureConfig
	user      string
}

func (c *clientFlags) add(flags *pflag.FlagSet, whichUser string) {
	flags.StringSliceVar(&c.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "client addresses of the cluster's nodes")
	flags.StringVar(&c.secure.Cacert, "cacert", "", "CA of the nodes' certificates")
	flags.StringVar(&c.secure.Cert, "cert", "", "certificate to show")
	flags.StringVar(&c.secure.Key, "key", "", "key of --cert")
	flags.StringVar(&c.user, "user", "", "NAME:PASSWORD of the user "+whichUser+" (default: $ETCDCTL_USER)")
}

func (c *clientFlags) config(ctx context.Context) (*clientv3.Config, error) {
	var auth clientv3.AuthConfig
	auth.Username, auth.Password, _ = strings.Cut(cmp.Or(c.user, os.Getenv("ETCDCTL_USER")), ":")
	c.secure.InsecureTransport = true
	config, err := clientv3.NewClientConfig(&clientv3.ConfigSpec{Endpoints: c.endpoints, Secure: &c.secure, Auth: &auth}, zap.NewNop())
	if err == nil {
		config.Logger, config.Context = zap.NewNop(), ctx
	}
	return config, err
}
