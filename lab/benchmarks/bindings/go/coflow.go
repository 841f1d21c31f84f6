//go:build !grpc

package main

import (
	"context"
	"os"
	"strings"

	"coflow"
)

const service = "bench"

func openClient(node string) *coflow.Client {
	clusterFile, host, isEmbedded := strings.Cut(node, ":")
	if !isEmbedded {
		return getValue(coflow.Connect(node))
	}
	return getValue(coflow.StartEmbedded(coflow.EmbeddedOptions{ClusterFile: clusterFile, Host: host}))
}

func serveShards(node, replyPath string, shardIDs []uint64) {
	reply := getValue(os.ReadFile(replyPath))
	handler := func(context.Context, *coflow.Request) ([]byte, error) { return reply, nil }
	requireSuccess(openClient(node).Serve(service, handler, coflow.ServeOptions{ShardIDs: shardIDs}))
}

func createCaller(node, _ string, shardIDs []uint64) gatherFunction {
	client := openClient(node)
	options := coflow.GatherOptions{Service: service, ShardIDs: shardIDs, Request: request}
	return func(ctx context.Context, replies [][]byte) error {
		result, err := client.Gather(ctx, options)
		for _, reply := range result.Replies {
			replies[reply.ShardIndex] = reply.Payload
		}
		return err
	}
}
