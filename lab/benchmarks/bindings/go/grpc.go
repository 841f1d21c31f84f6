//go:build grpc

// Direct gRPC: one TLS connection to each server, and one unary call for each shard. It uses no node.
// Each server writes its address and its certificate beside REPLY_FILE, where the caller reads them.

package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
)

const (
	serverName = "localhost"
	// No reply waits for a window update, and fixed windows disable the probes of the path.
	windowSize     = 64 << 20
	bufferSize     = 1 << 20
	maxMessageSize = 16 << 20
)

// rawCodec passes a *[]byte through, so that neither end pays for protobuf or for its copy.
type rawCodec struct{}

func (rawCodec) Name() string                      { return "raw" }
func (rawCodec) Marshal(value any) ([]byte, error) { return *value.(*[]byte), nil }
func (rawCodec) Unmarshal(data []byte, value any) error {
	*value.(*[]byte) = data
	return nil
}

func init() { encoding.RegisterCodec(rawCodec{}) }

type serverRecord struct {
	Address     string
	Certificate []byte
	ShardIDs    []uint64
}

func createCertificate() tls.Certificate {
	key := getValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{serverName}, NotAfter: time.Now().AddDate(0, 0, 1),
	}
	encoded := getValue(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

func serveShards(_, replyPath string, shardIDs []uint64) {
	reply := getValue(os.ReadFile(replyPath))
	handler := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var payload []byte
		return &reply, decode(&payload)
	}
	certificate := createCertificate()
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(&tls.Config{
			Certificates: []tls.Certificate{certificate}, DynamicRecordSizingDisabled: true,
		})),
		grpc.InitialWindowSize(windowSize), grpc.InitialConnWindowSize(windowSize),
		grpc.ReadBufferSize(bufferSize), grpc.WriteBufferSize(bufferSize),
		grpc.NumStreamWorkers(uint32(runtime.GOMAXPROCS(0))))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "Bench", Methods: []grpc.MethodDesc{{MethodName: "Search", Handler: handler}},
	}, nil)
	listener := getValue(net.Listen("tcp", "127.0.0.1:0"))
	go func() { requireSuccess(server.Serve(listener)) }()
	record := getValue(json.Marshal(serverRecord{listener.Addr().String(), certificate.Certificate[0], shardIDs}))
	requireSuccess(os.WriteFile(replyPath+".server"+strconv.FormatUint(shardIDs[0], 10), record, 0o600))
}

// connectToShards returns the connections by shard id.
func connectToShards(replyPath string, shardCount int) []*grpc.ClientConn {
	connections := make([]*grpc.ClientConn, shardCount)
	for _, path := range getValue(filepath.Glob(replyPath + ".server*")) {
		var record serverRecord
		requireSuccess(json.Unmarshal(getValue(os.ReadFile(path)), &record))
		roots := x509.NewCertPool()
		roots.AddCert(getValue(x509.ParseCertificate(record.Certificate)))
		connection := getValue(grpc.Dial(record.Address,
			grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{
				RootCAs: roots, ServerName: serverName, DynamicRecordSizingDisabled: true,
			})),
			grpc.WithInitialWindowSize(windowSize), grpc.WithInitialConnWindowSize(windowSize),
			grpc.WithReadBufferSize(bufferSize), grpc.WithWriteBufferSize(bufferSize),
			grpc.WithNoProxy(), grpc.WithDisableRetry(), grpc.WithDefaultCallOptions(
				grpc.CallContentSubtype(rawCodec{}.Name()), grpc.MaxCallRecvMsgSize(maxMessageSize))))
		for _, id := range record.ShardIDs {
			connections[id] = connection
		}
	}
	return connections
}

// createCaller keeps one goroutine for each shard, whose stack then need not grow in each call.
func createCaller(_, replyPath string, shardIDs []uint64) gatherFunction {
	type call struct {
		ctx   context.Context
		reply *[]byte
	}
	var queues []chan call
	var runningCalls sync.WaitGroup
	startWorkers := func() {
		for _, connection := range connectToShards(replyPath, len(shardIDs)) {
			queue := make(chan call, 1)
			queues = append(queues, queue)
			go func(connection *grpc.ClientConn) {
				for call := range queue {
					requireSuccess(connection.Invoke(call.ctx, "/Bench/Search", &request, call.reply))
					runningCalls.Done()
				}
			}(connection)
		}
	}
	return func(ctx context.Context, replies [][]byte) error {
		if queues == nil { // The servers start after the caller.
			startWorkers()
		}
		runningCalls.Add(len(queues))
		for index, queue := range queues {
			queue <- call{ctx, &replies[index]}
		}
		runningCalls.Wait()
		return nil
	}
}
