apiVersion: v2
name: cairn
description: A replicated key-value store with etcd's API, at home in an object-storage bucket
type: application
home: https://github.com/cairn-kv/cairn
kubeVersion: ">=1.27.0-0"
# A release replaces these two with its own version.
version: 0.0.0
appVersion: latest
