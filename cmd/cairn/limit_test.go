package main

import (
	"context"
	"io"
	"strings"
	"testing"
)

func TestAWrongLimitIsRefusedBeforeAnyNodeIsAsked(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that nothing is dialed
	for args, want := range map[string]string{
		"":                                                   "say which",
		"sett":                                               "unknown command",
		"set --bytes 1GB":                                    "give a --prefix",
		"set --user root:secret --bytes 1GB":                 "give a --prefix",
		"set --prefix /a":                                    "at least one of",
		"set --prefix /a --user b --writes 1":                "one --prefix or one --user",
		"set --prefix /a --prefix /b --writes 1":             "one --prefix or one --user",
		"set --prefix= --writes 1":                           "--prefix is empty",
		`set --prefix "/a --writes 1`:                        "not quoted as in Go",
		"set --prefix /a\r --writes 1":                       "carriage return",
		`set --user "" --writes 1`:                           "--user needs a name",
		"set --user a --keys 5":                              "--keys is only for a --prefix",
		"set --prefix /a --bytes 0":                          "must be over 0",
		"set --prefix /a --bytes -1":                         "must be over 0",
		"set --prefix /a --bytes 10GB/s":                     "write a size",
		"set --prefix /a --bytes 2e18":                       "--bytes must be from",
		"set --prefix /a --keys 10GB":                        "whole number",
		"set --prefix /a --writes 0.5":                       "whole number",
		"set --prefix /a --keys 250.000":                     "whole number",
		"set --prefix /a --writes 5/m":                       "whole number",
		"set --prefix /a --writes 5 --for 0s":                "--for must be over 0",
		"set --prefix /a --writes 5 --for 10":                "with its unit",
		"set --prefix /a --writes 5 --for 9999d":             "ten years",
		"remove":                                             "give a --prefix",
		"remove --prefix /a --only size":                     `"size" is not one of`,
		"remove --prefix /a --only=":                         "--only is empty",
		"set --keys 1 --prefix " + strings.Repeat("a", 1025): "1024 bytes at most",
	} {
		root := rootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(strings.FieldsFunc("limit "+args, func(r rune) bool { return r == ' ' }))
		if err := root.ExecuteContext(ctx); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", args, err, want)
		}
	}
}
