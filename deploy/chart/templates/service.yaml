# A client's first contact. It then learns the nodes' own addresses, and connects to those.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  selector: {{- include "freshet.labels" . | nindent 4 }}
  ports:
    - {name: client, port: 7400, targetPort: client}
    - {name: admin, port: 7500, targetPort: admin}
