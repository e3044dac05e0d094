package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/pflag"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/internal/base/certs"
)

// clientFlags say how a command reaches a running cluster, with etcdctl's names.
type clientFlags struct {
	endpoints                 []string
	caFile, certFile, keyFile string
	user                      string
}

func (c *clientFlags) add(flags *pflag.FlagSet, whichUser string) {
	flags.StringSliceVar(&c.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "client addresses of the cluster's nodes")
	flags.StringVar(&c.caFile, "cacert", "", "CA of the nodes' certificates")
	flags.StringVar(&c.certFile, "cert", "", "certificate to show")
	flags.StringVar(&c.keyFile, "key", "", "key of --cert")
	flags.StringVar(&c.user, "user", "", "NAME:PASSWORD of the user "+whichUser+" (default: $ETCDCTL_USER)")
}

func (c *clientFlags) config(ctx context.Context) (*clientv3.Config, error) {
	secure, err := c.tlsConfig()
	if err != nil {
		return nil, err
	}
	config := &clientv3.Config{Endpoints: c.endpoints, TLS: secure, Logger: zap.NewNop(), Context: ctx}
	config.Username, config.Password, _ = strings.Cut(cmp.Or(c.user, os.Getenv("ETCDCTL_USER")), ":")
	if config.Username == "" {
		return config, nil
	}
	if config.Password = cmp.Or(config.Password, os.Getenv("ETCDCTL_PASSWORD")); config.Password == "" {
		return nil, fmt.Errorf("the user %q has no password: give NAME:PASSWORD, or set ETCDCTL_PASSWORD", config.Username)
	}
	return config, nil
}

// tlsConfig reads the files as a node or a proxy does. It returns nil if none is named.
func (c *clientFlags) tlsConfig() (*tls.Config, error) {
	switch {
	case (c.certFile == "") != (c.keyFile == ""):
		return nil, errors.New("--cert and --key go together")
	case c.caFile == "" && c.certFile == "":
		return nil, nil
	}
	config, logger := new(tls.Config), slog.New(slog.DiscardHandler)
	if c.caFile != "" {
		cas, err := certs.FollowCAs("--cacert", c.caFile, logger)
		if err != nil {
			return nil, err
		}
		config.RootCAs = cas.Latest().Pool
	}
	if c.certFile != "" {
		pair, err := certs.FollowPair("--cert and --key", c.certFile, c.keyFile, logger)
		if err != nil {
			return nil, err
		}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair.Latest(), nil }
	}
	return config, nil
}
