package coflow

// #include "native.h"
import "C"

import (
	"math"
	"strings"
	"time"
	"unsafe"
)

// arguments copies the arguments of a C function to C memory, because cgo forbids passing a
// structure that points to Go memory. It records the first invalid value.
type arguments struct {
	blocks []unsafe.Pointer
	unused []byte // The rest of the last block.
	err    error
}

func (a *arguments) free() {
	for _, block := range a.blocks {
		C.free(block)
	}
}

func (a *arguments) reject(format string, values ...any) {
	if a.err == nil {
		a.err = newError(ErrInvalidArgument, format, values...)
	}
}

// allocate returns count zeroed elements, and a pointer to them that is not nil even for 0.
func allocate[T any](a *arguments, count int) ([]T, *T) {
	const minBlockSize, alignment = 1024, 8
	var element T
	size := (count*int(unsafe.Sizeof(element))/alignment + 1) * alignment
	if size > len(a.unused) {
		blockSize := size + minBlockSize
		block := C.calloc(C.size_t(blockSize), 1)
		if block == nil {
			panic("coflow: out of memory")
		}
		a.blocks = append(a.blocks, block)
		a.unused = unsafe.Slice((*byte)(block), blockSize)
	}
	first := (*T)(unsafe.Pointer(&a.unused[0]))
	a.unused = a.unused[size:]
	return unsafe.Slice(first, count), first
}

type unsigned interface{ ~uint16 | ~uint32 | ~uint64 }

// copyNumbers returns the array and its length. The array is nil only if values is nil.
func copyNumbers[To, From unsigned](a *arguments, values []From) (*To, C.size_t) {
	if values == nil {
		return nil, 0
	}
	copies, first := allocate[To](a, len(values))
	for index, value := range values {
		copies[index] = To(value)
	}
	return first, C.size_t(len(values))
}

func copyBytes[T []byte | string](a *arguments, value T) C.coflow_bytes {
	bytes, first := allocate[byte](a, len(value)+1) // The extra byte terminates a string.
	return C.coflow_bytes{data: unsafe.Pointer(first), size: C.size_t(copy(bytes, value))}
}

func (a *arguments) copyString(name, value string) *C.char {
	if strings.IndexByte(value, 0) >= 0 {
		a.reject("%s must not contain a NUL byte, got %q", name, value)
	}
	return (*C.char)(copyBytes(a, value).data)
}

// copyNonEmptyString returns nil for "".
func (a *arguments) copyNonEmptyString(name, value string) *C.char {
	if value == "" {
		return nil
	}
	return a.copyString(name, value)
}

func (a *arguments) copyOptionalString(name string, value *string) *C.char {
	if value == nil {
		return nil
	}
	return a.copyString(name, *value)
}

func (a *arguments) copyOptionalNumber(value *uint32) *C.uint32_t {
	if value == nil {
		return nil
	}
	number, _ := copyNumbers[C.uint32_t](a, []uint32{*value})
	return number
}

func (a *arguments) convertCount(name string, value int) C.uint32_t {
	if value < 0 || uint64(value) > math.MaxUint32 {
		a.reject("%s must be 0 to %d, got %d", name, uint32(math.MaxUint32), value)
	}
	return C.uint32_t(value)
}

// viewBytes refers to C memory. The result must not leave the package.
func viewBytes(bytes C.coflow_bytes) []byte {
	return unsafe.Slice((*byte)(bytes.data), bytes.size)
}

// convertTime converts a time on CLOCK_MONOTONIC. A delay between its two clock readings makes the
// result earlier, never later.
func convertTime(nanoseconds C.int64_t) time.Time {
	now := time.Now()
	return now.Add(time.Duration(nanoseconds - C.coflow_go_get_time_ns()))
}
