{{- /* A drain does not evict the pods of a DaemonSet. */}}
{{- if eq .Values.mode "tier" }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "freshet.labels" . | nindent 6 }}
{{- end }}
