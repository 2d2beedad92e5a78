package cohortp2p_test

import (
	"context"
	"log"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"

	"example.com/cohortnet"
	cohortp2p "example.com/cohortnet/libp2p"
)

// GossipSub advertises each subscribed topic through the router and finds its peers there.
func Example() {
	genesis, err := cohortnet.LoadGenesis("genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	host, err := libp2p.New()
	if err != nil {
		log.Fatal(err)
	}
	router, err := cohortp2p.New(host, cohortnet.Config{Genesis: genesis, DataDirectory: "cohortnet-data"})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = router.Close() }()
	if _, err := pubsub.NewGossipSub(context.Background(), host, pubsub.WithDiscovery(router)); err != nil {
		log.Print(err)
	}
}
