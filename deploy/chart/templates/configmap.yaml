apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
data:
  freshet.yaml: | {{- include "freshet.file" . | nindent 4 }}
