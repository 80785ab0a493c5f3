package config

import "github.com/freshet/freshet/internal/model/keyspace"

// file is the YAML as written, before defaults and checks.
type file struct {
	Name          nodeText  `yaml:"name"`
	Listen        nodeText  `yaml:"listen"`
	Advertise     nodeText  `yaml:"advertise"`
	HTTP          nodeText  `yaml:"http"`
	HTTPAdvertise nodeText  `yaml:"http_advertise"`
	Peer          nodeText  `yaml:"peer"`
	PeerAdvertise nodeText  `yaml:"peer_advertise"`
	Local         nodeText  `yaml:"local"`
	DataDir       nodeText  `yaml:"data_dir"`
	Zone          nodeText  `yaml:"zone"`
	Memory        string    `yaml:"memory"`
	WatchMemory   string    `yaml:"watch_memory"`
	Etcd          *etcdFile `yaml:"etcd"`
	Database      struct {
		Password *secretList `yaml:"password"`
	} `yaml:"database"`
	Patroni patroniFile `yaml:"patroni"`
	Auth    authFile    `yaml:"auth"`
	TLS     *tlsFile    `yaml:"tls"`

	Copies      string           `yaml:"copies"`
	Acks        Acks             `yaml:"acks"`
	Interlock   Interlock        `yaml:"interlock"`
	OriginLimit *int             `yaml:"origin_limit"`
	Routing     keyspace.Routing `yaml:"routing"`
	Tables      []Table          `yaml:"tables"`
	Shards      []shardFile      `yaml:"shards"`
}

type shardFile struct {
	// URL stands for a single member, or with Patroni for any.
	URL         string    `yaml:"url"`
	Members     []Member  `yaml:"members"`
	Patroni     []string  `yaml:"patroni"`
	Scope       string    `yaml:"scope"`
	FillPort    int       `yaml:"fill_port"`
	Acks        Acks      `yaml:"acks"`
	Interlock   Interlock `yaml:"interlock"`
	OriginLimit *int      `yaml:"origin_limit"`
}

type patroniFile struct {
	Hosts    []string      `yaml:"hosts"`
	User     string        `yaml:"user"`
	Password *secretSource `yaml:"password"`
	TLS      *tlsFile      `yaml:"tls"`
}

type etcdFile struct {
	Endpoints []string      `yaml:"endpoints"`
	Prefix    string        `yaml:"prefix"`
	User      string        `yaml:"user"`
	Password  *secretSource `yaml:"password"`
	TLS       *tlsFile      `yaml:"tls"`
}

type authFile struct {
	Read    *secretList `yaml:"read"`
	Fill    *secretList `yaml:"fill"`
	Admin   *secretList `yaml:"admin"`
	Peer    *secretList `yaml:"peer"`
	Metrics *secretList `yaml:"metrics"`
}

// secretList may be written as one secret, without the brackets.
type secretList []secretSource

// nodeText is a name or an address, in which ${NAME} stands for an environment variable.
type nodeText struct {
	Env   string `yaml:"env"`
	Value string `yaml:"value"`
}

type tlsFile struct {
	Cert string `yaml:"cert"`
	Key  string `yaml:"key"`
	CA   string `yaml:"ca"`
	// ServerName is for servers whose addresses are not known when their certificate is made, as with pods.
	ServerName string `yaml:"server_name"`
}

type secretSource struct {
	Env   string `yaml:"env"`
	File  string `yaml:"file"`
	Value string `yaml:"value"`
}
