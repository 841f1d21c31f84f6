// Package nativeheap lets the tests, which cannot use cgo themselves, measure the C heap.
package nativeheap

// #include <malloc.h>
import "C"

// GetAllocatedBytes returns the bytes that malloc has handed out and that are not yet freed.
func GetAllocatedBytes() int {
	statistics := C.mallinfo2()
	return int(statistics.uordblks + statistics.hblkhd)
}
