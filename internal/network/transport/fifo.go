package transport

// fifo is a first-in, first-out queue. The zero value is empty. It is not safe for concurrent use.
type fifo[Item any] struct {
	first, last *fifoNode[Item]
}

type fifoNode[Item any] struct {
	item Item
	next *fifoNode[Item]
}

func (q *fifo[Item]) isEmpty() bool { return q.first == nil }

func (q *fifo[Item]) pushItem(item Item) {
	node := &fifoNode[Item]{item: item}
	if q.isEmpty() {
		q.first = node
	} else {
		q.last.next = node
	}
	q.last = node
}

// getFirst requires a queue that is not empty.
func (q *fifo[Item]) getFirst() *Item { return &q.first.item }

// popItem requires a queue that is not empty.
func (q *fifo[Item]) popItem() Item {
	node := q.first
	q.first = node.next
	if q.isEmpty() {
		q.last = nil
	}
	return node.item
}
