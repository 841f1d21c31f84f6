package coflow

// #include "native.h"
import "C"

import (
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// callbacks holds the functions that C refers to by token. A token is never reused, so one that
// arrives after removeCallback is ignored.
var callbacks = struct {
	sync.Mutex
	lastToken C.uintptr_t
	byToken   map[C.uintptr_t]func()
}{byToken: map[C.uintptr_t]func(){}}

// addCallback returns the token of callback, which must not block.
func addCallback(callback func()) C.uintptr_t {
	callbacks.Lock()
	defer callbacks.Unlock()
	callbacks.lastToken++
	callbacks.byToken[callbacks.lastToken] = callback
	return callbacks.lastToken
}

func removeCallback(token C.uintptr_t) {
	callbacks.Lock()
	defer callbacks.Unlock()
	delete(callbacks.byToken, token)
}

//export coflowGoRunCallback
func coflowGoRunCallback(token C.uintptr_t) {
	callbacks.Lock()
	callback := callbacks.byToken[token]
	callbacks.Unlock()
	if callback != nil {
		callback()
	}
}

var notifier struct {
	sync.Mutex
	isRunning bool
}

// startNotifier starts the goroutine that runs the callbacks whose tokens C writes to a pipe. All
// clients share the goroutine, and it runs until the process exits.
func startNotifier() error {
	notifier.Lock()
	defer notifier.Unlock()
	if notifier.isRunning {
		return nil
	}
	var descriptors [2]int
	err := syscall.Pipe2(descriptors[:], syscall.O_CLOEXEC)
	if err == nil {
		// The runtime then polls the descriptor, and needs no thread for it.
		err = syscall.SetNonblock(descriptors[0], true)
	}
	if err != nil {
		return newError(ErrResourceExhausted, "cannot create a pipe: %v", err)
	}
	C.coflow_go_initialize(C.int(descriptors[1]))
	go readNotifications(os.NewFile(uintptr(descriptors[0]), "coflow notifications"))
	notifier.isRunning = true
	return nil
}

func readNotifications(pipe *os.File) {
	const tokenSize = int(unsafe.Sizeof(C.uintptr_t(0)))
	tokens := make([]C.uintptr_t, 512)
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&tokens[0])), len(tokens)*tokenSize)
	for {
		// Each write is one whole token, so a read returns whole tokens.
		size, err := pipe.Read(buffer)
		if err != nil {
			panic(err)
		}
		for _, token := range tokens[:size/tokenSize] {
			coflowGoRunCallback(token)
		}
	}
}
