package adversary

// buildRules returns the definition of each behavior.
func buildRules() map[Behavior][]rule {
	return map[Behavior][]rule{
		Silent: {{IncomingRequest, dropServiceRequest}, {OutgoingRequest, dropSeatRequest}},
	}
}
