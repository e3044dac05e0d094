// Package address reads the addresses in a setting, which may be URLs, alike for a flag and for a field of embed.Config.
// A setting goes by its flag's name.
package address

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
)

// A List is the addresses of one setting.
type List struct {
	flag           string
	items, schemes []string
}

// Parse takes any number of HOST:PORT or URLs, with commas between them.
func Parse(flag, text string) (List, error) {
	l := List{flag: flag}
	forClients := flag == "endpoints" || flag == "client-advertise" // etcd's clients go by a URL's scheme
	for _, item := range strings.Fields(strings.ReplaceAll(text, ",", " ")) {
		scheme, address, err := split(item, forClients)
		if name, path, _ := strings.Cut(item, "://"); isUnix(name) && path != "" && (forClients || flag == "client-listen") {
			if scheme, address, err = name, path, nil; !forClients {
				address = "unix://" + path
			}
		}
		if err != nil && flag == "client-listen" {
			return List{}, fmt.Errorf("%w, or unix:///PATH", err)
		} else if err != nil {
			return List{}, err
		}
		if forClients && scheme != "" {
			address = scheme + "://" + address
		}
		if l.schemes = append(l.schemes, scheme); !slices.Contains(l.items, address) {
			l.items = append(l.items, address)
		}
	}
	return l, nil
}

// ParseString is Parse for a setting that is kept as a string. Of those, only client-listen may have several addresses.
func ParseString(flag, text string) (List, error) {
	l, err := Parse(flag, text)
	if len(l.items) > 1 && flag != "client-listen" {
		return List{}, fmt.Errorf("give one address, as in %s", l.items[0])
	}
	return l, err
}

func isUnix(scheme string) bool { return scheme == "unix" || scheme == "unixs" }

// String returns the addresses with commas between them. Only those for clients keep their schemes, and a Unix socket to listen on has unix://.
func (l List) String() string { return strings.Join(l.items, ",") }

// CheckSchemes refuses a URL to listen on whose scheme is not what would be served.
// The peers' port takes either: it always has TLS, and only nodes dial it.
func (l List) CheckSchemes(hasCertificate bool) error {
	switch secure := slices.Contains(l.schemes, "https"); {
	case secure && (l.flag == "http-listen" || l.flag == "listen"):
		return fmt.Errorf("--%s never has TLS: write http://%s", l.flag, l)
	case l.flag != "client-listen":
	case secure && !hasCertificate:
		return errors.New("--client-listen has an https:// URL, which needs --cert-file and --key-file")
	case !hasCertificate && slices.Contains(l.schemes, "unixs"):
		return errors.New("--client-listen has a unixs:// URL, which needs --cert-file and --key-file")
	case hasCertificate && slices.Contains(l.schemes, "unix"):
		return errors.New("--client-listen has a unix:// URL, but with --cert-file all its addresses have TLS: write unixs://")
	case hasCertificate && slices.Contains(l.schemes, "http"):
		return errors.New("--client-listen has an http:// URL, but with --cert-file all its addresses have TLS: write https://")
	}
	return nil
}

// split takes HOST:PORT or a URL. One for clients may lack its port, as a balancer's does.
func split(text string, forClients bool) (scheme, address string, _ error) {
	scheme, address, isURL := strings.Cut(text, "://")
	if !isURL {
		scheme, address = "", text
	}
	scheme, address = strings.ToLower(scheme), strings.TrimSuffix(address, "/")
	if _, err := strconv.ParseUint(address, 10, 16); err == nil {
		return "", "", fmt.Errorf("write HOST:PORT, as in 127.0.0.1:%s", address)
	}
	_, port, _ := net.SplitHostPort(address)
	_, badPort := strconv.ParseUint(port, 10, 16)
	hostAlone := forClients && address != "" && !strings.Contains(address, ":")
	badScheme := isURL && scheme != "http" && scheme != "https"
	if badScheme || strings.ContainsAny(address, "/@=?#") || badPort != nil && !hostAlone {
		return "", "", errors.New("write HOST:PORT, http://HOST:PORT or https://HOST:PORT, with an IPv6 host in brackets")
	}
	return scheme, address, nil
}
