{{- define "freshet.labels" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The nodes' file. They advertise IP addresses, since a new pod's DNS name can take a while to lead to it. */}}
{{- define "freshet.file" -}}
{{- $own := dict
  "name" "${POD_NAME}"
  "listen" ":7400" "advertise" "${POD_IP}:7400"
  "http" ":7500" "http_advertise" "${POD_IP}:7500"
  "peer" ":7600" "peer_advertise" "${POD_IP}:7600"
  "memory" (printf "%dMiB" (int .Values.memoryMiB))
  "local" (ternary "/run/freshet/node.sock" "" (eq .Values.mode "local")) }}
{{- range keys $own }}
  {{- if hasKey $.Values.config . }}
    {{- fail (printf "config.%s is set by the chart; remove it, and see values.yaml" .) }}
  {{- end }}
{{- end }}
{{- toYaml (merge $own .Values.config) }}
{{- end }}
