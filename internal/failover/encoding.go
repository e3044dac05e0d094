package failover

import (
	"context"
	"io"
	"slices"

	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

// addressedEncoding names extension.Encoding in every call of a grpc.ClientConn, so that no etcd serves one.
//
// It does so as the connection's compressor, which is gRPC's own way, and keepingEncoding sees to it that no call names
// another. But an interceptor that follows ours still can. So it also does so as credentials, which no option
// removes, and whose header comes last. That is the one that gRPC's servers go by.
type addressedEncoding struct{}

func (addressedEncoding) Type() string { return extension.Encoding }

func (addressedEncoding) Do(w io.Writer, message []byte) error {
	_, err := w.Write(message)
	return err
}

var encodingHeader = map[string]string{"grpc-encoding": extension.Encoding}

func (addressedEncoding) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return encodingHeader, nil
}

func (addressedEncoding) RequireTransportSecurity() bool { return false }

// keepingEncoding returns a call's options, and overrules any that names an encoding.
func keepingEncoding(options []grpc.CallOption) []grpc.CallOption {
	for _, option := range options {
		if _, names := option.(grpc.CompressorCallOption); names {
			return append(slices.Clip(options), grpc.UseCompressor(""))
		}
	}
	return options
}
