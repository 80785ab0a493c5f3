apiVersion: v2
name: freshet
description: A read cache for sharded PostgreSQL that answers only what it can prove fresh
version: 0.1.0
kubeVersion: ">=1.27.0-0"
