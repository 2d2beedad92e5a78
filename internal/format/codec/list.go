package codec

// List is a slice. Decode bounds the memory of every slice.
type List[T any] = []T
