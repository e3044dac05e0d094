package main

import (
	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/internal/base/size"
)

// A sizeValue is a flag's number of bytes.
type sizeValue[T int | int64] struct{ bytes *T }

func sizeFlag[T int | int64](flags *pflag.FlagSet, bytes *T, name string, value T, usage string) {
	*bytes = value
	flags.Var(sizeValue[T]{bytes}, name, usage)
}

func (sizeValue[T]) Type() string { return "size" }

func (s sizeValue[T]) String() string { return size.Format(int64(*s.bytes)) }

func (s sizeValue[T]) Set(text string) error {
	bytes, err := size.Parse(text)
	if err == nil {
		*s.bytes = T(bytes)
	}
	return err
}
