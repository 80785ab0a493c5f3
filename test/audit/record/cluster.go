package record

import (
	"encoding/json"
	"fmt"
	"os"
)

// Cluster says where the nodes and members are. A sandbox.json is one.
type Cluster struct {
	Nodes []struct {
		Addr string `json:"addr"`
		PID  int    `json:"pid"`
		// Local, if set, is the socket through which the recorder also reads the node's memory.
		Local string `json:"local"`
	} `json:"nodes"`
	Shards []struct {
		Members []Member `json:"members"`
	} `json:"shards"`
	// Buckets is that of the modulo routing.
	Buckets int64 `json:"buckets"`
	// Password is the read secret, if there is one.
	Password string `json:"password"`
}

// Member is a PostgreSQL server. The recorder needs only its superuser DSN, and finds its role itself.
type Member struct {
	Name string `json:"name"`
	DSN  string `json:"dsn"`
	Role string `json:"role"`
	PID  int    `json:"pid"`
}

// The roles of a sandbox's members that are in service.
const (
	Primary = "primary"
	Replica = "replica"
)

// ReadCluster reads a description.
func ReadCluster(path string) (c Cluster, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return c, err
	}
	if err := json.Unmarshal(text, &c); err != nil {
		return c, fmt.Errorf("read %s: %w", path, err)
	}
	if len(c.Nodes) == 0 || len(c.Shards) == 0 || c.Buckets == 0 {
		return c, fmt.Errorf("%s needs nodes, shards and buckets", path)
	}
	return c, nil
}
