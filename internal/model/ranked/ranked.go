// Package ranked is the part of a container/heap that is the same for every kind of item.
package ranked

// Item knows its order, and has room for its index in the heap. That is -1 once it has been taken out.
type Item[T any] interface {
	Before(T) bool
	Index() *int
}

// Heap is a heap.Interface, with the first item at index 0.
type Heap[T Item[T]] []T

func (h Heap[T]) Len() int           { return len(h) }
func (h Heap[T]) Less(i, j int) bool { return h[i].Before(h[j]) }

func (h Heap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	*h[i].Index(), *h[j].Index() = i, j
}

// Push is for package heap to call.
func (h *Heap[T]) Push(item any) {
	pushed, _ := item.(T)
	*pushed.Index(), *h = len(*h), append(*h, pushed)
}

// Pop is for package heap to call.
func (h *Heap[T]) Pop() any {
	var none T
	last := len(*h) - 1
	popped := (*h)[last]
	(*h)[last], *h, *popped.Index() = none, (*h)[:last], -1
	return popped
}
