package message

// ReplicaStatus is a server's unverified statement of its replica of a topic.
type ReplicaStatus struct {
	_ struct{} `cbor:",toarray"`
	Capacity
	// ReplicaCount is the number of replicas that it has found to run in its region, or 0 if it is none of them.
	ReplicaCount uint16
}
