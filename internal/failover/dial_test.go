package failover

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver/manual"
)

// Dial is Open with gRPC's own transport, as package client has it.
func (r *Retrier) Dial(endpoints []string, cluster uint64, o Observer, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	state, err := r.initialState(endpoints, cluster, o)
	if err != nil {
		return nil, err
	}
	source := manual.NewBuilderWithScheme(balancerName)
	source.InitialState(state)
	conn, err := grpc.NewClient(balancerName+":///cluster", append(r.DialOptions(options...), grpc.WithResolvers(source))...)
	if err == nil {
		conn.Connect()
	}
	return conn, err
}
