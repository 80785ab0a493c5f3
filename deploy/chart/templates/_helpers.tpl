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
  "data_dir" "/var/lib/freshet"
  "local" (ternary "/run/freshet/node.sock" "" (eq .Values.mode "local")) }}
{{- range keys $own }}
  {{- if hasKey $.Values.config . }}
    {{- fail (printf "config.%s is set by the chart; remove it, and see values.yaml" .) }}
  {{- end }}
{{- end }}
{{- if eq .Values.savedRows "none" }}
  {{- $_ := unset $own "data_dir" }}
{{- end }}
{{- /* Helm reads "!env NAME" as the text NAME. */}}
{{- $secrets := dict }}
{{- range $right, $secret := .Values.config.auth }}
  {{- $_ := set $secrets (print "auth." $right) $secret }}
{{- end }}
{{- range list "database" "etcd" "patroni" }}
  {{- $_ := set $secrets (print . ".password") (get $.Values.config . | default dict).password }}
{{- end }}
{{- range $setting, $secret := $secrets }}
  {{- range kindIs "slice" $secret | ternary $secret (list $secret) }}
    {{- if kindIs "string" . }}
      {{- fail (printf "config.%s is a bare text, from which Helm may have dropped a tag such as !env; write {file: PATH} or {value: TEXT}" $setting) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if eq (toString .Values.config.zone) "ZONE" }}
  {{- fail "config.zone is the text ZONE; write ${ZONE} for the machine's zone" }}
{{- end }}
{{- $config := deepCopy .Values.config }}
{{- /* Helm merges a given password with the default's file. */}}
{{- $password := ($config.database | default dict).password }}
{{- if and (kindIs "map" $password) (gt (len $password) 1) (eq (toString $password.file) "/secrets/auth/database") }}
  {{- $_ := unset $password "file" }}
{{- end }}
{{- /* Helm reads "!= done" as "done", and drops quotes. So a where comes as a text, which only the nodes read. */}}
{{- $tables := $config.tables }}
{{- toYaml (merge $own (unset $config "tables")) }}
tables:
{{- range $tables }}
  {{- if not (and (kindIs "map" .) (hasKey . "where")) }}
    {{- toYaml (list .) | nindent 0 }}
  {{- else if kindIs "string" .where }}
    {{- toYaml (list (omit . "where")) | nindent 0 }}
  where: {{- regexReplaceAll `\r\n?|[\x{85}\x{2028}\x{2029}]` .where "\n" | nindent 4 }}
  {{- else }}
    {{- fail (printf "Helm drops a sign such as != from the where of table %v; put all of that where in quotes, as in where: '{status: [requested, riding]}'" .name) }}
  {{- end }}
{{- end }}
{{- end }}
