// Runs a gather with the installed Go package, in a cluster of one embedded node; see
// check-install.sh.
//
// Usage: gather KEY_FILE
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"coflow"
)

func main() {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireSuccess(err)
	address := socket.LocalAddr().String()
	requireSuccess(socket.Close())
	client, err := coflow.JoinCluster(
		coflow.JoinOptions{Seeds: address, BindAddress: address, KeyFile: os.Args[1]})
	requireSuccess(err)
	defer client.Close()

	shardIDs := []uint64{0, 1}
	convertToUpper := func(_ context.Context, request *coflow.Request) ([]byte, error) {
		return bytes.ToUpper(request.Payload), nil
	}
	requireSuccess(client.Serve("upper", convertToUpper, coflow.ServeOptions{ShardIDs: shardIDs}))
	result, err := client.Gather(context.Background(), coflow.GatherOptions{
		Service: "upper", ShardIDs: shardIDs, Request: []byte("query"), Timeout: 30 * time.Second})
	requireSuccess(err)
	fmt.Printf("%s %s\n", result.Replies[0].Payload, result.Replies[1].Payload)
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
