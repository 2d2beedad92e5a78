// Command cohortnet runs peers and authorities, advertises providers and samples them.
package main

import (
	"os"

	"example.com/cohortnet/internal/frontend/cli"
)

func main() {
	os.Exit(cli.Main(cli.NewRootCommand()))
}
