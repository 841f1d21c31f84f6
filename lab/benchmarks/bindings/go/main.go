// The Go programs of compare_bindings.py, whose README describes the arguments and the output. The
// build tag grpc replaces coflow with direct gRPC.
package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"
)

const gatherTimeout = 5 * time.Second

var request = bytes.Repeat([]byte("q"), 200)

// gatherFunction fills replies, which has one element for each shard.
type gatherFunction func(ctx context.Context, replies [][]byte) error

func main() {
	switch arguments := os.Args[1:]; {
	case len(arguments) == 5 && arguments[0] == "serve":
		shardIDs := listShardIDs(getValue(strconv.Atoi(arguments[3])), getValue(strconv.Atoi(arguments[4])))
		serveShards(arguments[1], arguments[2], shardIDs)
		fmt.Println("ready")
		getValue(io.Copy(io.Discard, os.Stdin))
	case len(arguments) == 4 && arguments[0] == "call":
		shardCount := getValue(strconv.Atoi(arguments[3]))
		gather := createCaller(arguments[1], arguments[2], listShardIDs(0, shardCount))
		callShards(gather, getValue(os.ReadFile(arguments[2])), shardCount)
	default:
		log.Fatalf("usage: %[1]s serve NODE REPLY_FILE FIRST_SHARD_ID SHARD_COUNT\n"+
			"       %[1]s call NODE REPLY_FILE SHARD_COUNT", os.Args[0])
	}
}

func callShards(gather gatherFunction, expectedReply []byte, shardCount int) {
	fmt.Println("ready")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		durations := make([]any, getValue(strconv.Atoi(lines.Text())))
		for index := range durations {
			durations[index] = measureGather(gather, expectedReply, shardCount).Nanoseconds()
		}
		fmt.Println(durations...)
	}
}

func measureGather(gather gatherFunction, expectedReply []byte, shardCount int) time.Duration {
	startTime := time.Now()
	replies := make([][]byte, shardCount)
	ctx, cancel := context.WithTimeout(context.Background(), gatherTimeout)
	requireSuccess(gather(ctx, replies))
	cancel()
	duration := time.Since(startTime)
	for index, reply := range replies {
		if !bytes.Equal(reply, expectedReply) {
			log.Fatalf("the reply of shard %d is wrong", index)
		}
	}
	return duration
}

func listShardIDs(firstID, count int) []uint64 {
	shardIDs := make([]uint64, count)
	for index := range shardIDs {
		shardIDs[index] = uint64(firstID + index)
	}
	return shardIDs
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}
