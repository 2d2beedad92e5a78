// Command quorum joins a network, advertises under a topic, draws a voting quorum from
// the topic's other providers, and withdraws.
//
//	go run ./examples/quorum -genesis genesis.json -topic transcode-av1 -size 50
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"example.com/cohortnet"
)

func main() {
	genesisPath := flag.String("genesis", "genesis.json", "path of the network's genesis file")
	topic := flag.String("topic", "transcode-av1", "topic to join")
	size := flag.Int("size", 50, "number of voters")
	flag.Parse()

	voters, err := drawQuorum(*genesisPath, *topic, *size)
	if err != nil {
		log.Fatal(err)
	}
	for _, voter := range voters {
		fmt.Printf("%s %q\n", voter.ID(), voter.Addresses())
	}
}

func drawQuorum(genesisPath, topic string, size int) (voters []cohortnet.Provider, err error) {
	genesis, err := cohortnet.LoadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	// A real service keeps its directory, and with it its identity and registrations.
	directory, err := os.MkdirTemp("", "quorum")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	node, err := cohortnet.New(cohortnet.Config{Genesis: genesis, Mode: cohortnet.ModeProvide, DataDirectory: directory})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, node.Close()) }()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if _, err := node.Advertise(ctx, topic, cohortnet.Advertisement{}); err != nil {
		return nil, err
	}
	others := cohortnet.Filter{ExcludedIDs: []string{node.ID()}}
	if err := node.WaitForProviders(ctx, topic, size, others); err != nil {
		return nil, err
	}
	sample, err := node.Sample(ctx, topic, cohortnet.SampleOptions{Count: size, Filter: others})
	if err != nil {
		return nil, err
	}
	_, err = node.Withdraw(ctx, topic)
	return sample.Providers, err
}
