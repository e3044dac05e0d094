# Releases and the chart

**Problem.** There was nothing to install: no archive, package, image or chart.

## How a release is built

| option | verdict |
|---|---|
| goreleaser | Not to be had from the module proxy. |
| A shell script around `nfpm`, `ko` and `tar` | `ko` wants a base image from a registry, and `tar` differs between Linux and macOS. |
| A Go program on nfpm's and go-containerregistry's libraries | Chosen. It needs only Go and git. It is a module of its own, so the product's dependencies do not grow. |

The image's CAs come from `x509roots`, and not from the machine that builds it, so that the bytes repeat. For the same reason the chart is packed
like the archives: `helm package` stamps the time. A cold build of the four targets takes about 15 minutes of CPU.

The packages neither enable nor restart the unit. Unattended upgrades would otherwise restart all of a cluster's nodes at once.

## Who runs `cairn init`

| option | verdict |
|---|---|
| An init container | A mistyped prefix in any later upgrade would make a second cluster. |
| A `pre-install` hook | The service account, which has the cloud's identity, does not exist yet. Making it a hook too leaves it behind at uninstall. |
| A `post-install` hook | With `--wait`, Helm waits for the nodes to be ready, and they wait for the hook. |
| A plain Job, rendered only if `.Release.IsInstall` | Chosen. Argo CD renders every sync as an install, so `init: false` turns it off. |

## Not checked

No container engine, Kubernetes node or Mac was at hand. [deploy/README.md](../deploy/README.md) says what stands in for each.
